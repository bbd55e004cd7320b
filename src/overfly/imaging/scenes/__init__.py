"""Reads one of the user's GeoTIFFs.

What the fleet file's `[[overfly.scene]]` says of a file comes first, and then what the file states.
Where neither settles its bands, its values or its date, the file is refused with the key that would.
"""
