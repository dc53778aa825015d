"""A black-box audit of a livetier binary. It shares no code with the product."""
