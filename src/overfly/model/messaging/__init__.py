"""What crosses a contact, and the checks and limits that hold for it."""
