# operator-18: a renewed certificate was not loaded after one failed read

**Found by** the independent test of the operator's tools. A connection arrived before the new key was readable, and the node then kept
the previous certificate until it restarted.

**Cause.** `ReloadingTlsContext` recorded the files' sizes and modification times before it loaded them. Neither changes with the mode or
the owner. It also missed a replacement with the same size and time.

**Fix.** It compares the contents with those of the last successful load, and warns once for the same invalid contents. That covers RPC,
HTTPS and the object service. The Kafka listeners already compared contents.

**Cost.** Each new TLS connection reads the files, and repeats the load while they are invalid.

**Test.** `ReloadingTlsContextTest`, and `findings/operator/certificate_not_reloaded.py`.
