"""The scale benchmark of the player fleet."""
