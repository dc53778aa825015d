"""Rehearses a cup final on many machines, each started by one command line."""
