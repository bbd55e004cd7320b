"""The satellite's core, which takes commands, captures and processes images, and reports to ground control."""
