# O18: an origin was ready with another cluster's `data_dir`

**Found by** a model tester of the operator's tools. It listed the other cluster's streams.

**Cause.** Terms and indices of two clusters coincide, and nothing else was compared.

**Fix.** The first proposal of format version 2 gives the state an identity that never changes. Every message carries
it, and a mismatch is dropped and shown in the status. Such an origin serves no shield and takes no copy. An empty
origin whose peers disagree joins neither. The identifier that caches use would not do, because it changes at a
recovery, and origins learn that at different times.

At first a directory of format version 1 had no identity, and a model tester made a foreign one lead. Its identity is now
the caches' identifier at the end of its log, which the upgrade keeps.

**Cost.** A directory of version 1 from before a forced recovery also counts as foreign, and must be emptied.

**Test.** `disk_of_another_cluster_takes_no_part`, `empty_replica_does_not_choose_between_two_clusters` and
`data_directory_of_another_cluster_is_refused`.
