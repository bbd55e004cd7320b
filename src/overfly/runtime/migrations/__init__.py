"""The one door for old data. No other code knows of an earlier format.

Formats 1 and 2 stored each value as bare MessagePack. Format 3 stamps it, and later formats only add fields to a value:
see `model/codec.py`. Those need a migration only where a fact has moved, as the fleet's versions and the tokens have.

    values.py        what becomes of each old label and each old entry of the job records
    disks.py         brings a node's disk up to date
    pieces.py        signs the pieces on it
    records.py       brings a site's copies of the job records up to date
    versions.py      brings the records of the fleet's versions up to date, for the leader to commit
    tokens.py        does the same for the records of the tokens, for any site to commit
    folders.py       decides whether a data folder can be opened, and upgrades all its nodes
    descriptions.py  fills in a fleet's state, a host's status and its bundle as they are read
    keys.py          supplies the keys that an old bundle lacks
    adoption.py      asks the operator the one thing that no file says

Every step tells by a value itself whether that is old, and replaces it atomically. So a migration may be cut short at
any point and run again, and a disk that comes back from before the upgrade is brought up to date when its node starts.
"""
