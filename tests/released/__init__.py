"""What released versions of Tollgate stored, and the means to make and check it. See docs/formats.md."""
