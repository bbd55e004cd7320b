"""Who is who: certificates for nodes, tokens for people, and the log of what was turned away."""
