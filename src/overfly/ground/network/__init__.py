"""The terrestrial network between stations: its messages, calls with a time limit, and membership."""
