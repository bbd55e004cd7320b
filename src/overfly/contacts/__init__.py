"""The fleet's contact plan, and the earliest-arrival routes over its contacts."""
