"""Small asyncio helpers that the API and the runtime share."""
