package ban

import (
	"encoding/binary"
	"math/bits"
	"strconv"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A ledger has no keys, so a ban of "7" can bind 7 only if its text is recovered from its digest. XXH64 takes a string of
// up to 11 bytes as a head of 1, 4 or 8, and then up to three single bytes. Each step can be undone if its input is
// known, and the state after the head gives the head. So only the last three digits are guessed, in about 15 µs.

const maxGuessedDigits = 3

// These are the multipliers of XXH64, and their inverses.
const prime1, prime2, prime3, prime4, prime5 uint64 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5

var inverse1, inverse2, inverse3, inverse5 = inverse(prime1), inverse(prime2), inverse(prime3), inverse(prime5)

// inverse returns that of an odd number modulo 2^64. Each round doubles the bits that are right.
func inverse(odd uint64) uint64 {
	x := odd
	for range 5 {
		x *= 2 - odd*x
	}
	return x
}

// decimalKey returns the integer whose decimal text is the digest's key, if that has up to 11 characters.
func (d Digest) decimalKey() (schema.Key, bool) {
	state := (d.Hash ^ d.Hash>>32) * inverse3
	state = (state ^ state>>29 ^ state>>58) * inverse2
	var tail [maxGuessedDigits]byte
	return d.guessTail(state^state>>33, &tail, 0)
}

// guessTail takes the hash's state before the last n bytes of tail.
func (d Digest) guessTail(state uint64, tail *[maxGuessedDigits]byte, n uint64) (schema.Key, bool) {
	withByte := bits.RotateLeft64(state*inverse1, -11)
	withFour := bits.RotateLeft64((state-prime3)*inverse2, -23)
	withEight := bits.RotateLeft64((state-prime4)*inverse1, -27)
	for _, head := range [...]struct{ length, bytes uint64 }{
		{1, (withByte ^ (prime5 + 1 + n)) * inverse5},
		{4, (withFour ^ (prime5 + 4 + n)) * inverse1},
		{8, bits.RotateLeft64((withEight^(prime5+8+n))*inverse1, -31) * inverse2},
	} {
		// Digits and the minus sign leave the top two bits of their bytes clear.
		if head.bytes>>(8*head.length) != 0 || head.bytes&0xC0C0C0C0C0C0C0C0 != 0 {
			continue
		}
		text := string(binary.LittleEndian.AppendUint64(nil, head.bytes)[:head.length]) + string(tail[maxGuessedDigits-n:])
		number, err := strconv.ParseInt(text, 10, 64)
		if err == nil && DigestOf(decimalOf(number)) == d {
			return schema.Key{Int: number}, true
		}
	}
	for digit := byte('0'); digit <= '9' && n < maxGuessedDigits; digit++ {
		tail[maxGuessedDigits-1-n] = digit
		if key, ok := d.guessTail(withByte^uint64(digit)*prime5, tail, n+1); ok {
			return key, true
		}
	}
	return schema.Key{}, false
}
