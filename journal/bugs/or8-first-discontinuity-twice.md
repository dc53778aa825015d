# OR8: the first discontinuity of a stream took effect twice

Found by a model tester of the origins. A delayed copy of the discontinuity before the first part closed the open segment,
and the writer's next part got 409.

## Cause

Only a discontinuity after a part, or one that replaced a writer, made later ones need a precondition.

## Fix

By the rules of version 4, a discontinuity without `request_id` needs a precondition once any other has been applied, unless
it would change nothing. Such a repetition is answered without being applied, which also fixes OR3.

## Cost

A client that begins with a discontinuity needs `Livetier-Revision` or `request_id` for its next one.

## Test

`copy_of_the_discontinuity_before_the_first_part_does_not_cut_the_stream` and
`repeated_discontinuity_keeps_the_term_of_its_writer`.
