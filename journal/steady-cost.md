# The servers' steady cost

A profile-guided build, by `deploy/build`, took 26% off the loops' CPU time for a transfer, in four runs beside a release build.
