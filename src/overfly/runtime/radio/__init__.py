"""Contacts on real sockets: a paced TCPCL session for each, and the faults that can be injected into them."""
