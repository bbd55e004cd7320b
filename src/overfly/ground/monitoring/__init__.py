"""What a control site keeps for operators, whether or not it leads. Nothing in the fleet depends on it."""
