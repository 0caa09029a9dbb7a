# W36: files as people save them

> **State and trust.** What Graphviz and `getaddrinfo` misread in silence.

**The problem.** Graphviz reads one graph and ignores the rest, and merges cables under `strict` or an equal `key`. `getaddrinfo` reads `010` as 8. Reading found more that passed in silence: a zero byte or a failed read
ended the file, a second `mgmt_ip` replaced the first, and one that was spelt `Mgmt_IP`, followed a no-break space or stood on a cable was ignored.

| option | |
|---|---|
| A DOT parser of our own | It would have to follow subgraphs, defaults and chains of edges |
| Reading on with Graphviz until the end | It finds a second graph, but gives no line for it, and no cause for a dash |
| Checking the tokens first | Chosen. The scanner that found lines was there already, and Graphviz still parses |

A padded address is refused, not read as decimal, because other tools on the same machine read it as octal. UTF-16 is refused by name, not converted.

**Variants.** We rewrote samples as editors and spreadsheets do: marks, line ends, spaces, encodings, quotes. After the mend:

| file | variants | same result | refused | changed on purpose, and read right |
|---|---|---|---|---|
| plan | 23 | 20 | 3 | |
| `cluster.toml` | 28 | 20 | 8 | |
| `cabling.toml` | 25 | 19 | 6 | |
| scenario | 29 | 20 | 7 | 2 |
| key, token | 18 | 16 | 2 | |
| machines, by `$(cat FILE)` | 11 | 9 | 2 | |

None was misread. Lists of machines with Windows line ends were refused at first. Terminal colour codes in a plan get the right line, but a poor cause.

**Tests.** `tests/system/test_saved_files.py`. **The cost.** About 250 lines, none on the data path. `127.1` is no longer an address.
