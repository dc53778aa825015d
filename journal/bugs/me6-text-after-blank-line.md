# ME6: text after a line of spaces was dropped

A model tester of subtitles uploaded a file with the layout of YouTube's automatic captions, and lost four of five words. The parser split
blocks at any line of white space, and skipped blocks without a time.

Such a line separates blocks only before a timing line, its identifier or a keyword. Text after an empty line joins the cue before it, and
`CR CR LF` is one line break. See `file_as_editors_save_it_equals_the_clean_one` and `line_of_other_white_space_stays_in_its_cue`.

A stray block that is only a number is taken for an identifier.
