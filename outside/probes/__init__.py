"""Probes that each need a cluster of their own. The command `probe` runs them."""
