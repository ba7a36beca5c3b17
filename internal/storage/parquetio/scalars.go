package parquetio

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/big"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/x448/float16"

	"github.com/parcelbright/tidewater/internal/data/record"
)

// maxDecimalDigits is what 256 bits hold, which is the widest decimal that writers have.
const maxDecimalDigits = 76

// scalarReader returns the function that gives a value of some type its meaning, or nil if values of that type have none here.
func scalarReader(t parquet.Type) func(parquet.Value) any {
	var logical format.LogicalTypeValue
	if annotation := t.LogicalType(); annotation != nil {
		logical = annotation.Value
	}
	switch l := logical.(type) {
	case nil, *format.NullType:
		return physicalReader(t.Kind())
	case *format.IntType:
		if l.IsSigned {
			return physicalReader(t.Kind())
		}
		return readUnsigned
	case *format.StringType, *format.EnumType:
		return func(v parquet.Value) any { return string(v.ByteArray()) }
	case *format.JsonType:
		return readJSON
	case *format.GeometryType, *format.GeographyType:
		return physicalReader(parquet.ByteArray)
	case *format.UUIDType:
		return readUUID
	case *format.Float16Type:
		return func(v parquet.Value) any {
			return float16.Frombits(binary.LittleEndian.Uint16(v.ByteArray())).Float32()
		}
	case *format.DecimalType:
		if l.Scale >= 0 && l.Scale <= maxDecimalDigits {
			return decimalReader(int(l.Scale))
		}
	case *format.DateType:
		return timeReader(24*time.Hour, record.Date)
	case *format.TimeType:
		return timeReader(timeUnits[l.Unit.String()], record.TimeOfDay)
	case *format.TimestampType:
		if l.IsAdjustedToUTC {
			return timeReader(timeUnits[l.Unit.String()], record.Instant)
		}
		return timeReader(timeUnits[l.Unit.String()], record.LocalTime)
	}
	return nil
}

var timeUnits = map[string]time.Duration{"MILLIS": time.Millisecond, "MICROS": time.Microsecond, "NANOS": time.Nanosecond}

func physicalReader(kind parquet.Kind) func(parquet.Value) any {
	switch kind {
	case parquet.Boolean:
		return func(v parquet.Value) any { return v.Boolean() }
	case parquet.Int96:
		return readInt96
	case parquet.Float:
		return func(v parquet.Value) any { return v.Float() }
	case parquet.Double:
		return func(v parquet.Value) any { return v.Double() }
	case parquet.ByteArray:
		return func(v parquet.Value) any { return record.Binary(v.ByteArray()) }
	case parquet.FixedLenByteArray:
		return nil
	}
	return func(v parquet.Value) any { return signed(v) }
}

func signed(v parquet.Value) int64 {
	if v.Kind() == parquet.Int32 {
		return int64(v.Int32())
	}
	return v.Int64()
}

func readUnsigned(v parquet.Value) any {
	switch {
	case v.Kind() == parquet.Int32:
		return int64(v.Uint32())
	case v.Int64() < 0:
		return record.Decimal(strconv.FormatUint(v.Uint64(), 10))
	}
	return v.Int64()
}

// readJSON returns invalid text as bytes, so that it cannot be pasted into other JSON.
func readJSON(v parquet.Value) any {
	text := v.ByteArray()
	if !json.Valid(text) {
		return record.Binary(text)
	}
	return record.Document(text)
}

func readUUID(v parquet.Value) any {
	b := v.ByteArray()
	return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
}

// readInt96 reads an instant as Spark and Hive write it: nanoseconds within a day, and then the Julian day.
func readInt96(v parquet.Value) any {
	const julian1970, secondsPerDay = 2_440_588, 24 * 60 * 60
	words := v.Int96()
	at := time.Unix((int64(words[2])-julian1970)*secondsPerDay, int64(words[1])<<32|int64(words[0]))
	return record.Time{At: at.UTC(), Kind: record.Instant}
}

func timeReader(unit time.Duration, kind record.TimeKind) func(parquet.Value) any {
	if unit == 0 {
		return nil
	}
	return func(v parquet.Value) any { return record.Time{At: record.TimeUnit(unit).Time(signed(v)), Kind: kind} }
}

// decimalReader reads an unscaled integer, which as bytes is big-endian and in two's complement.
func decimalReader(scale int) func(parquet.Value) any {
	divisor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)
	return func(v parquet.Value) any {
		unscaled := new(big.Int)
		if v.Kind() == parquet.Int32 || v.Kind() == parquet.Int64 {
			unscaled.SetInt64(signed(v))
		} else if b := v.ByteArray(); len(b) > 0 {
			unscaled.SetBytes(b)
			unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(int64(b[0]>>7)), uint(8*len(b))))
		}
		return record.Decimal(new(big.Rat).SetFrac(unscaled, divisor).FloatString(scale))
	}
}
