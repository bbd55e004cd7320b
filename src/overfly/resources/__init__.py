"""What jobs compete for, and who has reserved it.

`catalog` lists the fleet's resources, `timelines` holds their use over time, and `ledger` keeps every job's
reservations.
"""
