# KB15, KB17, KB25, KB27, KB59, G83, LE15 and J8: histories that look alike

A model went through what remains of these. In each row, the deciding node has had the same input in both histories when it must answer.

| Bug | One history | The other | Choice |
|---|---|---|---|
| KB15, KB17 | All origins are down, and will publish the spool. | Only this gateway is cut off, and the stream has ended or has passed that time. | 200. A refusal would lose the first history's media for an encoder that does not resend, or stop one that exits. |
| KB25 | A run begins after a deletion. Its gateway reboots before it reaches the origins. | The run begins before the deletion, and the gateway's wall clock runs that much ahead. | 409, because deleted media must not return. |
| KB27, G83 | Two starts with different sections are read at once, and the later one sends the media. | The sections are reordered, and the media is the other one's. | 409. |
| KB59 | An unnamed run's subtitles move to a gateway that has not seen their section. | Another encoder begins on that path, with another section that was lost. | 412, as for audio and video. |
| LE15 | The audio begins a segment, and the video's request then brings a new section. | The same, and the video keeps its section. | The audio is published. Waiting would add the video's lag to every segment of every stream. |
| J8 | The published encoder has died. | Its request is late. | The switch waits for the takeover delay. The standby's next key frame can then be a segment away, and its previous one repeats media. |
| G78 | A run's last request is late, and its timestamps jump by 3 s (1100000722). | Its source pauses for 3 s, and a standby starts meanwhile. | The next run counts as a standby. |

Of the simulation's exemptions, the two around a silent track have a pair: a track that is late equals one that is dead until it returns, and its gaps cannot wait. They begin
after 4 s of silence and the gaps after 6 s, so they exempt somewhat more than that pair needs. Media that expires while its gateway is cut off has none. The window simply ends first.

There is no such pair for the [known faults](../../docs/encoders.md#known-faults) of G4: the simulation proves and exempts the sequences that cannot be told apart, so those that
fail could have been refused. KB10's remainder has one, which the [gateway's page](../../docs/gateway.md#requests-that-cannot-be-told-apart) gives.

## A second look at these pairs

| Bug | Could the gateway do better? |
|---|---|
| KB17 | An origin without a quorum could tell its last known codec. A majority that the gateway cannot reach may have deleted the stream since, so the pair stands. |
| KB25 | A new source after a few refusals would publish the second history's run, which the deletion must stop. |
| KB26 | A new source after a few refusals would give a reused name's second encoder the first one's section, if its own was lost. The variant with rising numbers and a missed step was a bug (RX3). |
| KB27, with a burst | The pair above does not cover it. There is another: a burst ends within 0.3 s of the first encoder's timestamps, and then either encoder dies. The survivor's requests are the same. One segment is also refused where the first encoder continues a second one that has stopped less than 6 s ago, since that one's request can be late. |
| KB59 | That run's audio and video get 412 at the same gateway, so its encoder must restart in any case. |
