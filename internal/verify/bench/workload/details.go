package workload

import (
	"encoding/hex"
	"math/rand/v2"
	"strconv"
)

// MaxDetails is the most bytes of details that a booking may have.
const MaxDetails = 1024

// Customers is how many different people book.
const Customers = 3_000_000

var (
	givenNames  = []string{"Aino", "Bjorn", "Catriona", "Dimitris", "Eleni", "Fergus", "Giulia", "Hamish", "Ingrid", "Joao", "Kaisa", "Luca", "Maren", "Niamh", "Oskar", "Priya", "Ruaridh"}
	familyNames = []string{"Andersen", "Bianchi", "Campbell", "Dahl", "Esposito", "Ferreira", "Gallagher", "Halvorsen", "Ioannou", "Jokinen", "Kowalski", "Lindqvist", "MacLeod", "Novak", "Papadakis", "Rossi", "Virtanen", "Walsh", "Yilmaz"}
	fares       = []string{"saver", "standard", "standard", "flexible", "islander"}
	vehicles    = []string{"car", "car with roof box", "motorcycle", "camper van", "van", "bicycle", "car and trailer"}
	requests    = []string{"wheelchair at the ramp", "a cabin near the lift", "travelling with a dog", "nut allergy", "late check-in", "a cot for the baby", "window seats together", "invoice to the company"}
)

// appendDetails writes a booking's details, as the shop's customers fill them in.
func (s *Shop) appendDetails(b []byte, who, party int) []byte {
	switch {
	case s.cfg.Details > 0:
		return appendToken(b, s.rng, s.cfg.Details)
	case !s.cfg.Heavy:
		return appendContact(b, s.rng, who, party)
	}
	end := len(b) + detailsSize(s.rng)
	b = appendContact(b, s.rng, who, party)
	for len(b) < end {
		b = appendExtra(b, s.rng)
	}
	return b[:end]
}

// detailsSize draws a size whose mean is 250. One booking in ten has no details, and
// one in forty has all that fit.
func detailsSize(rng *rand.Rand) int {
	if rng.IntN(10) == 0 {
		return 0
	}
	return min(int(286.5*rng.ExpFloat64()), MaxDetails)
}

// appendContact writes about 130 bytes of what a booking site would keep.
func appendContact(b []byte, rng *rand.Rand, who, party int) []byte {
	given, family := givenNames[who%len(givenNames)], familyNames[who%len(familyNames)]
	b = appendAll(b, given, " ", family, "; ", given, ".", family)
	b = appendInt(b, who%9973)
	b = appendInt(appendAll(b, "@example.com; +44 7"), 100_000_000+who*293)
	b = appendInt(appendAll(b, "; passengers "), party)
	b = appendAll(b, "; fare ", pick(rng, fares), "; payment ")
	var payment [8]byte
	for i, bits := 0, rng.Uint64(); i < len(payment); i, bits = i+1, bits>>8 {
		payment[i] = byte(bits)
	}
	return hex.AppendEncode(b, payment[:])
}

// appendExtra writes one more field. As in real records, the labels and words
// repeat from booking to booking, and the numbers and tokens do not.
func appendExtra(b []byte, rng *rand.Rand) []byte {
	switch rng.IntN(6) {
	case 0, 1:
		b = appendAll(b, "; with ", pick(rng, givenNames), " ", pick(rng, familyNames), ", born ")
		b = appendInt(b, (1940+rng.IntN(85))*10_000+(1+rng.IntN(12))*100+1+rng.IntN(28))
		return appendInt(appendAll(b, ", passport "), 100_000_000+rng.IntN(900_000_000))
	case 2:
		return appendToken(appendAll(b, "; ", pick(rng, vehicles), ", plate "), rng, 7)
	case 3:
		return appendAll(b, "; please note: ", pick(rng, requests))
	case 4:
		return appendToken(appendAll(b, "; voucher "), rng, 22)
	}
	return appendToken(appendAll(b, "; authorisation "), rng, 43)
}

// appendToken writes n characters of random base64, as encrypted data would be.
func appendToken(b []byte, rng *rand.Rand, n int) []byte {
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	var bits uint64
	for i := range n {
		if i%10 == 0 {
			bits = rng.Uint64()
		}
		b = append(b, alphabet[bits&63])
		bits >>= 6
	}
	return b
}

func appendAll(b []byte, parts ...string) []byte {
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}

func appendInt(b []byte, n int) []byte { return strconv.AppendInt(b, int64(n), 10) }
