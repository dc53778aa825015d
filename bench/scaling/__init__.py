"""Measures how the cost of a node grows with the numbers of edges and streams."""
