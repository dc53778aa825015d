# KB1: one corrupt bit lost a whole spool file

It was a documented limit, and a model tester showed it on real processes: one bit cost 15 to 20 s of each of three tracks.
A file had one checksum for its payload, and one for its index.

Each fragment and section now has a hash in the index. A section is stored twice, and the payload ends with a copy of the index,
because a bit in either would still have cost all fragments. The file's version stays, and the previous release reads it.
Files of that release have no such hashes, and are still lost as a whole.

`flipped_bit_anywhere_in_a_spool_file_costs_at_most_one_fragment` flips bits throughout a file. The older test of a corrupt file flipped the
last byte, which is now harmless, so it flips a byte of a sample.

A file grows by about 0.5 KB for each fragment, and by one section for each track. A write hashes its bytes twice.

## Repaired headers, and files of 0.3.0

A model's review of the tests found that a header which its copy repairs was counted nowhere, although it shows a failing disk. It is now a `storage` failure.

A file of 0.3.0 has no hash of each fragment's bytes, but its index has one of each fragment's samples. If every fragment parses with its stored times and some have other samples, only those are lost.
Otherwise nothing locates the damage, and a fragment with a wrong header could be published, so the file is still lost whole. The test is
`flipped_bit_in_a_sample_of_a_file_of_release_0_3_0_costs_only_its_fragment`.
