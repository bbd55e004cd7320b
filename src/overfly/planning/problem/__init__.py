"""Works out which steps must be scheduled, and the constraints and prices that apply to them."""
