# FR3, FR14, LE10: the program table was read once, and all of it was used

**Found by** a model tester who reproduced public field reports, and a model tester who followed the leads of other testers.

**Symptom.** New PIDs froze the stream silently. A data PID delayed the start by 12 s. A radio program's audio became the video's
default.

**Cause.** ffmpeg got the whole multiplex, waited for streams that were then left out, and mapped fixed indexes.

**Fix.** The bridge follows the PAT and the PMTs, chooses one program, and writes a transport stream with only the tracks that
have frames. A changed track list starts a run. The reader is our own, about 450 lines, because the bridge needs whole PES packets
with their losses, and must write them too.

**Test.** `ts::tests::changed_program_table_declares_its_tracks`, `other_programs_and_data_are_left_out`

**Cost.** A private stream without a descriptor of its codec is left out with a warning, where ffmpeg guessed from its content.
