"""One node's process: a core, and the real disk, network and planner workers that it is given."""
