"""Runs the nodes' cores on real processes, sockets, disks and etcd, as opposed to in simulation."""
