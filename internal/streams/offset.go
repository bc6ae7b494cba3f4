package streams

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// An Offset is a place between two appends or, in plain text, beside a character of several bytes.
type Offset struct {
	Position uint64 // how many bytes come before it
	// Index is that of the command which appended the last of those bytes. A group's indexes are never
	// used again, even after a restore. So an offset from a history that was lost is told from this one's.
	Index uint64
}

// A Life names one life of a stream among those of all groups. The index alone does not tell an offset's
// stream, since a fork inherits the indexes of other groups. Streams that version 1 made have none, which is 0.
type Life uint64

func lifeOf(group uint64, id ID) Life { return Life(uint64(id)*Groups + group) }

// A Place is an offset as clients have it: with the life of the stream that gave it out.
type Place struct {
	Offset
	Life Life
	Kin  Kin // if that stream has inherited the bytes before it
}

const offsetDigits = 16

// String returns the offset with no life. Such strings sort as their positions do.
func (o Offset) String() string { return o.In(0) }

// In returns the offset as a stream with a life gives it out. The protocol has every stream begin at all zeros.
func (o Offset) In(life Life) string {
	const plain = 2*offsetDigits + 1
	var b [plain + 1 + 16]byte
	for i, position, index, mark := offsetDigits-1, o.Position, o.Index, life; i >= 0; i, position, index, mark = i-1, position/10, index/10, mark/16 {
		b[i], b[offsetDigits+1+i], b[plain+1+i] = '0'+byte(position%10), '0'+byte(index%10), "0123456789abcdef"[mark%16]
	}
	if b[offsetDigits], b[plain] = '_', '_'; life == 0 || o == (Offset{}) {
		return string(b[:plain])
	}
	return string(b[:])
}

// kinSeparator follows the position of an offset with a Kin, whose other numbers are packed to keep it within 50 characters.
const kinSeparator = "~"

func (p Place) String() string {
	if p.Kin == 0 {
		return p.In(p.Life)
	}
	packed, _ := binary.Append(nil, binary.BigEndian, []uint64{p.Index, uint64(p.Life), uint64(p.Kin)})
	return fmt.Sprintf("%0*d%s%s", offsetDigits, p.Position, kinSeparator, base64.RawURLEncoding.EncodeToString(packed))
}

// Place returns an offset as the stream gives it out.
func (h *Head) Place(o Offset) Place {
	for _, s := range h.Inherited {
		if 0 < o.Position && o.Position <= s.Upto {
			return Place{o, h.Life, s.Kin}
		}
	}
	return Place{o, h.Life, 0}
}

// End returns where the stream ends, as it gives that out.
func (r *Result) End() Place { return Place{r.Tail, r.Life, r.Kin} }

// ParseOffset undoes [Place.String].
func ParseOffset(s string) (Place, error) {
	parse := parsePlain
	if strings.Contains(s, kinSeparator) {
		parse = parsePacked
	}
	p, err := parse(s)
	if err != nil || p.String() != s {
		return Place{}, fmt.Errorf("%.60q is not an offset: use one that Stream-Next-Offset has given", s)
	}
	return p, nil
}

func parsePlain(s string) (Place, error) {
	first, rest, _ := strings.Cut(s, "_")
	second, third, _ := strings.Cut(rest, "_")
	position, err1 := strconv.ParseUint(first, 10, 64)
	index, err2 := strconv.ParseUint(second, 10, 64)
	life, err3 := strconv.ParseUint("0"+third, 16, 64)
	return Place{Offset{position, index}, Life(life), 0}, errors.Join(err1, err2, err3)
}

func parsePacked(s string) (Place, error) {
	first, rest, _ := strings.Cut(s, kinSeparator)
	position, err1 := strconv.ParseUint(first, 10, 64)
	packed, err2 := base64.RawURLEncoding.DecodeString(rest)
	var n [3]uint64
	_, err3 := binary.Decode(packed, binary.BigEndian, n[:])
	return Place{Offset{position, n[0]}, Life(n[1]), Kin(n[2])}, errors.Join(err1, err2, err3)
}
