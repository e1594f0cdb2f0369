# reports-6: the default bucket could belong to another account

**State:** fixed.
**Test:** `SettingsOptionsTest.usesTheDefaultBucketOnlyAtPrivateHosts`, `S3ErrorCodeTest.namesTheBucketOwnerInEachRequest`

S3's bucket names are global, and `object.bucket` defaulted to `tidelog`. A node now needs that setting if an endpoint has a domain name or a public
address, and the chart always does without the stand-ins. `object.bucket.owner` adds `x-amz-expected-bucket-owner` to every request.

The first version exempted only loopback addresses. It would have stopped every cluster with its own object service on another machine, for no gain.
The header was tested against a mock; nothing ran against S3.
