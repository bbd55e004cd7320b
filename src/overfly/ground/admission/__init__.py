"""What an analyst may have of the fleet and its planners. Operators have no such limits."""
