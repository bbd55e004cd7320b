"""How stations talk to each other: the notes, questions with a time limit, and who can be heard."""
