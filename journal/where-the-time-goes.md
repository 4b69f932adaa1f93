# Where the time goes

## The questions

One machine cannot answer these, since it has one disk, and its packets cost a fraction of what real ones do.

1. At the brief's full size, where does the time of each machine, and of each request, go?
2. Why were safe payments 34% on time on forty machines, and declines 5%, where the echo had 86%?
3. At what rate does that cluster break, and what breaks first?
4. What do ten servers of 8 cores make of the `national` mix at 100,000/s, with as many wallets as fit?
