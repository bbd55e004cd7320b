"""Child processes: ones that end with their parent, and ones that run within limits of time and memory."""
