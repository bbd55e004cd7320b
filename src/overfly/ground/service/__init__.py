"""What any control site answers to analysts and operators."""
