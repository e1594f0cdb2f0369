# history-6: a timestamp lookup ended every broker

The independent test of the history found this with a gzip batch of 195 KB whose record had 100 million headers. It is the same
bug as [core-2](core-2-timestamp-lookup-record-many-headers-ended.md), which has the cause, the fix and the test.
