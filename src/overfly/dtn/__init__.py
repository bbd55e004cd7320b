"""Delay-tolerant networking (RFC 4838, RFC 9171): the bundles, custody and forwarding that every node shares."""
