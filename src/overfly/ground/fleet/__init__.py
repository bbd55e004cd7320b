"""What the records say the fleet is: its file, its versions, and the rules by which operators change them."""
