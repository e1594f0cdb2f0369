package io.tidelog.controller.mirror;

/** The position of a frame on {@code set}, and the hash of the frame before it. */
record MirrorCursor(VolumeSet volumeSet, long position, long previousHash) {}
