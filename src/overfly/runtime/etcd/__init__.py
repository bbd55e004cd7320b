"""The job records: a log of commits in etcd, kept safe from erased, rolled-back and damaged disks."""
