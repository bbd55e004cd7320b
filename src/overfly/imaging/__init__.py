"""The images that captures produce, and the operations that process them."""
