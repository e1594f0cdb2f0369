package io.tidelog.controller.mirror;

/** The position of a frame on {@code pair}, and the hash of the frame before it. */
record MirrorCursor(MirrorPair pair, long position, long previousHash) {}
