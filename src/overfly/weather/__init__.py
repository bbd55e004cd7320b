"""The weather. `truth` is the cloud that cameras meet, and `forecast` is all that ground control knows of it."""
