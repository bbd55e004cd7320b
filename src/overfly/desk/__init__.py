"""The order desk: large and standing orders, webhooks, and the catalogue of products.

Each control site has a desk, in a process of its own. To ground control it is one more client, which follows the stream
of changes and submits ordinary jobs in their owners' names.

    books.py       what the desks keep in the replicated records
    progress.py    how an order moves on, as functions without I/O
    series.py      the baseline of a standing `change`, and which of its products can be compared
    clerk.py       the one desk at a time that submits jobs and opens periods
    desk_pool.py   serves parts that crowd a place from shared tiles
    stray_cells.py deletes the shared tiles that a lost clerk has left
    lookout.py     lists when an area can be seen
    courier.py     delivers one webhook's messages
    routes/        the HTTP calls, which any desk answers
"""
