"""One scripted broadcast under faults, which is judged on content only."""
