"""What earlier releases stored, and the means to make and check it. See CONTRIBUTING.md."""
