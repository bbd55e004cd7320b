"""Contacts on real sockets: a rate-limited TCPCL session (RFC 9174) for each, and injected link faults."""
