# KB1: one corrupt bit lost a whole spool file

It was a documented limit, and a model tester showed it on real processes: one bit cost 15 to 20 s of each of three tracks.
A file had one checksum for its payload, and one for its index.

Each fragment and section now has a hash in the index. A section is stored twice, and the payload ends with a copy of the index,
because a bit in either would still have cost all fragments. The file's version stays, and the previous release reads it.
Files of that release have no such hashes, and are still lost as a whole.

`flipped_bit_anywhere_in_a_spool_file_costs_at_most_one_fragment` flips bits throughout a file. The older test of a corrupt file flipped the
last byte, which is now harmless, so it flips a byte of a sample.

A file grows by about 0.5 KB for each fragment, and by one section for each track. A write hashes its bytes twice.
