package io.tidelog.metadata.model;

import java.util.List;

/** A topic and its partitions by index. Immutable; replaced whenever either changes. */
public record TopicView(Topic topic, List<Partition> partitions) {}
