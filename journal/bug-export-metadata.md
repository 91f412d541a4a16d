# An export lost keywords and extreme dates (RE2, RE3, OP7)

**Found by** independent testers, public bug reports and operator's tools. The last row was a lead from reading.

| Symptom | Cause | Fix |
|---|---|---|
| A repeated export omitted a folder's only keyword | `dovecot-keywords` kept all 26 former ones | A pass that lacks a number frees those that no file uses, and repeats |
| The year 1601 came back as 1970, and 4501 as 2262 | The import read the modification time, which was clamped | It reads the date in an exported file's name. The export warns, because Dovecot cannot |
| Two calls could write one temporary file | A call outlives an interrupted command by up to 45 s | A node runs one call per directory at a time |

A number cannot be freed before the pass: the file that still has its letter would show the new keyword after a crash.

**Tests.** `RepeatedTransferTest` (`export*`, `importRestoresADate*`).

**Cost.** One more pass over a folder that has run out of numbers.
