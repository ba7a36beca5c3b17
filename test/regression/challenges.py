"""Tells a gateway's challenge from its final reply, for the relays that lose replies.

A gateway that has stalled sends a write back, unapplied, for its SDK to resend. A relay that lost that too would leave the write undone.
"""
from collections.abc import Iterator

DATA, HEADERS, END_STREAM, FRAME_HEADER_BYTES = 0, 1, 1, 9


def frames(stream: bytes) -> Iterator[bytes]:
    """The whole HTTP/2 frames at the start of some bytes."""
    while len(stream) >= (size := FRAME_HEADER_BYTES + int.from_bytes(stream[:3], "big")):
        yield stream[:size]
        stream = stream[size:]


class ChallengeFilter:
    """Filters what a gateway sends on one connection. Challenges pass, and nothing does from the first final reply on.

    A challenge ends a call without a message. A final reply has one, even if it reports an error.
    """

    def __init__(self) -> None:
        self.withheld = b""

    def has_final_reply(self) -> bool:
        return any(frame[3] == DATA for frame in frames(self.withheld))

    def passing(self, received: bytes) -> bytes:
        self.withheld += received
        whole = list(frames(self.withheld))
        ends_call = any(frame[3] == HEADERS and frame[4] & END_STREAM for frame in whole)
        if not ends_call or self.has_final_reply() or sum(map(len, whole)) < len(self.withheld):
            return b""
        challenge, self.withheld = self.withheld, b""
        return challenge
