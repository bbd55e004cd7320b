"""Stage 4: every step and transfer gets its resource and its time, reserved on trial."""
