# Search missed attached messages' names and some calendar text (CM4)

**Found by** an independent tester, clients.

| Not found | Cause | Fix |
|---|---|---|
| The name of an attached `.eml` | Only leaf parts reported a name | `MimeHandler.onAttachedMessage` |
| iCalendar and vCard in ISO-2022-JP, Shift_JIS or Big5 | Escapes were removed from the bytes, where 0x5C can be a part of a character | `ContentLineUnescaper` follows the charset's decoder |
| Text labelled `koi8-ru`, `euc-cn`, `iso-2022-jp-1` or `iso-2022-jp-3` | The libraries lack these labels | They name the closest charset |

**Tests.** `IndexedMailSearchTest.findsTheNameOfAnAttachedMessage` and `findsCalendarTextWhoseBytesIncludeABackslash` failed before the fix.

**Cost.** Stored mail is found once its index is rebuilt. `hz-gb-2312`, which the WHATWG standard does not decode, and the JIS X 0213
escapes of `iso-2022-jp-3` stay unsupported.
