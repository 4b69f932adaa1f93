"""Drives a cluster through its gateways and writes down all that is said. It judges nothing."""
