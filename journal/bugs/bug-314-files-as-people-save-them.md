# Bug 314: files were misread as people save them

`bench --replay` funded a folder twice once its files had been saved with other line ends. It also ignored a header such as `Tier`,
dropped every row after an unclosed quote, and said that an empty file had held the rate.

| fault | fix |
|---|---|
| The funding's key came from the files' bytes | It comes from the money that moves. The keys that `d3b4137` would have used are looked up first |
| Headers and rows were dropped in silence | One reader, `crates/table`, serves every CSV file. It refuses whatever could be read in two ways, and names the line |
| A byte-order mark spoiled tokens, certificates and JSON bodies | Files are read through `wire::text`. The gateway and the Python client skip the mark too |

One case remains. If `d3b4137` funded a folder, and its rows or columns have since been reordered or added to, the old key cannot be worked out, and the folder is funded again.
