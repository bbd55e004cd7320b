"""What a request passes before it is served: its token, its limits, and whether its client still waits."""
