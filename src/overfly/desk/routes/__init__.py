"""The order desk's HTTP calls: one module, with one router, for each kind of thing that it keeps.

Every answer follows a read of the records that began after its request. Every change keeps the order of
`ground/network/tickets.py`: read, hear from the client, and then swap what was read.
"""
