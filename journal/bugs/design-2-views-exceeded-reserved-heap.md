# design-2: The view and its copy exceeded the reserved heap

**State:** fixed.
**Test:** `TopicImagesTest.showsTheCoordinatorGrownAndRecreatedTopics`

A broker reserves 192 MiB of heap for what does not depend on its own partitions. Its view and the group coordinator's image of the topics took
170 MiB at 400,000 partitions, so accepted topics could exhaust a small heap. The image now has nothing for each partition, and the view has about 70 bytes:
28 MB of `Partition` records were measured at 400,000. The reserve is still a constant, which the view fills at about two million partitions.
