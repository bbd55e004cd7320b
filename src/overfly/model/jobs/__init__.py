"""A job: its format, its plan, its outputs, its history and the reasons for refusing it."""
