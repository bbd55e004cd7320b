"""The cameras, processors, links and storage that jobs compete for, and the reservations of them.

`kinds` lists the fleet's resources, `timelines` holds their use over time, and `ledger` keeps every job's
reservations. `flight` holds those to the time to turn (`turns`) and to the `batteries`.
"""
