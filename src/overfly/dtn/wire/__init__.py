"""The wire format of a contact: BPv7 bundles (RFC 9171) over TCPCLv4 sessions (RFC 9174). Nothing here does I/O."""
