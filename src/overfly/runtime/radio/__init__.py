"""Contacts on real sockets: a paced TCPCL session for each, and the medium that faults act on."""
