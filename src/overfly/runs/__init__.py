"""What watches a run from outside: the clients that submit its jobs, and the record that it leaves."""
