"""What operators announce, and what they are shown of a running fleet."""
