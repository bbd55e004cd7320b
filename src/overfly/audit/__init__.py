"""The checker behind `overfly check`. It judges a run by its record alone, and shares no logic with the nodes."""
