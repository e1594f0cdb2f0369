# connectors-5: the lookup of the highest timestamp returned -1 beside a producer

**Found by** the independent test of clients and connectors, in 9 of about 9,400 lookups.

**Cause.** The result was compared with an end offset from before the search, which can find a newer record.

**Fix.** `ListOffsetsHandler.searchTimestamp` reads the end offset after the search.

**Test.** `ListOffsetsHandlerTest`.
