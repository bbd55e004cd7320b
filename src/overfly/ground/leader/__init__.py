"""Ground control: the part of a control site that runs only while that site leads."""
