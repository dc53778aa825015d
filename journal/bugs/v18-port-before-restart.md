# Steering named an edge's new port before the edge listened on it

Found by a model tester of the operator's tools. Every steered URL was refused until the edges restarted.

## Cause

Addresses came from the reloaded configuration.

## Fix

Each edge reports the ports with which it started. A changed host name still applies at once, because a report has no
room for it.

## Cost

4 bytes in each report.

## Test

`running_edge_keeps_its_ports_when_the_configuration_changes`.
