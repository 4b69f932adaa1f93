#!/bin/sh
# Stands in for the binary, which is beside it as `real`. While a file `full` is there too, whatever
# it starts cannot write a byte. A limit on the size of files does that without privileges.
here=$(dirname "$0")
trap '' XFSZ
if [ -e "$here/full" ]; then ulimit -S -f 0; fi
exec "$here/real" "$@"
