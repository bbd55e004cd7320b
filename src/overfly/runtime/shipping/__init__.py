"""Has each block of the contact plan made in one place, ahead of need, and brings it to every host.

`keeper.py` is the process that does so on each host. It asks the control sites through `fetcher.py`, and they answer
through `depot.py`. The leader says which versions to make blocks for through `publisher.py`.
"""
