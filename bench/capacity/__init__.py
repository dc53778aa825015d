"""Measures viewers per core of an edge, of its peers and of the roofline loop."""
