# console-10: the console showed deleted records

**State:** fixed.
**Test:** `ConsoleRecordsTest`

After DeleteRecords up to offset 45, the console showed offsets 30 to 49 of the batch that spanned it. The broker now returns its log start offset
with each read. The console's own sample of the offsets would not do, since it is cached.
