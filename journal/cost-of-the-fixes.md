# What the fixes of the numbered bugs cost together

Each bug's own entry says what its fix cost. Their sum has not been measured yet.
