package dev.slicerelay.office.apply.sqlite.values;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.RowDecoder;
import dev.slicerelay.office.apply.catalog.Surrogates;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteAffinity;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.sqlite.core.CoreStatement;

/** The storage class and form of each {@link ValueKind} in SQLite. */
public final class SqliteValueCodec extends ValueCodec {
    static final String NAN = "NaN";
    private static final Pattern DECLARED_SCALE = Pattern.compile("numeric\\(\\d+,(\\d+)\\)");
    /** The powers of ten that a double holds exactly, so that a division by one is correctly rounded. */
    private static final double[] POWERS_OF_TEN = IntStream.rangeClosed(0, 22)
            .mapToDouble(exponent -> Double.parseDouble("1e" + exponent))
            .toArray();

    private final SqliteTemporalText temporalText = new SqliteTemporalText();
    private final Charset encoding;

    /** {@code encoding} is the text encoding of the database file. */
    public SqliteValueCodec(Surrogates surrogates, Charset encoding) {
        super(surrogates);
        this.encoding = encoding;
    }

    public static String getDeclaredType(Column column) {
        return switch (column.kind()) {
            case INTEGER, BOOLEAN -> "INTEGER";
            // REAL affinity stores -0.0 as 0. A column with no declared type keeps every bit.
            case REAL, DOUBLE -> "";
            case DECIMAL, AMOUNT -> "NUMERIC";
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, NUMERIC, TEXT -> "TEXT";
            case PADDED_TEXT -> "TEXT COLLATE RTRIM";
            case BYTES -> "BLOB";
        };
    }

    /** Returns the column as which to bind values for {@code localType}. TEXT affinity would reformat a bound number. */
    public static Column getBoundColumn(Column column, String localType) {
        return column.kind() == ValueKind.AMOUNT && SqliteAffinity.fromType(localType) == SqliteAffinity.TEXT
                ? column.withKind(ValueKind.NUMERIC, column.scale())
                : column;
    }

    @Override
    public boolean isExactType(Column column, String localType) {
        SqliteAffinity affinity = SqliteAffinity.fromType(localType);
        return affinity == SqliteAffinity.BLOB
                || switch (column.kind()) {
                    case INTEGER -> affinity == SqliteAffinity.NUMERIC;
                    case AMOUNT -> affinity != SqliteAffinity.REAL;
                    case BOOLEAN, DECIMAL -> affinity != SqliteAffinity.TEXT;
                    case REAL, DOUBLE -> false;
                    case NUMERIC, TEXT, PADDED_TEXT -> affinity == SqliteAffinity.TEXT;
                    case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, BYTES -> true;
                };
    }

    @Override
    public String formatStoredValue(LocalTable table, Column column) {
        return table.findDigitsColumn(column).isPresent()
                ? DigitsFunctions.formatExactValue(column.name())
                : super.formatStoredValue(table, column);
    }

    SqliteTemporalText getTemporalText() {
        return temporalText;
    }

    @Override
    public Object encodeBytes(Column column, Row row, int index) {
        return switch (column.kind()) {
            case BYTES -> row.getBytes(index);
            case AMOUNT -> SqliteAmounts.encodeAmount(row.getString(index));
            default -> row.getString(index);
        };
    }

    @Override
    public Object encodeLong(Column column, long value) {
        return switch (column.kind()) {
            case INTEGER, BOOLEAN -> value;
            case REAL, DOUBLE, DECIMAL -> encodeDouble(convertNumber(column, value));
            default -> new String(temporalText.formatValue(column, value), StandardCharsets.ISO_8859_1);
        };
    }

    static double convertNumber(Column column, long value) {
        return switch (column.kind()) {
            case REAL -> widenFloat(Float.intBitsToFloat((int) value));
            case DOUBLE -> Double.longBitsToDouble(value);
            default -> convertDecimal(value, column.scale());
        };
    }

    /** SQLite would store a bound NaN as NULL. */
    private static Object encodeDouble(double value) {
        return Double.isNaN(value) ? NAN : (Object) value;
    }

    /** Returns 0.1 for 0.1f, not 0.10000000149, unless rounding twice would yield another float. */
    private static double widenFloat(float value) {
        double shortest = Double.parseDouble(Float.toString(value));
        return (float) shortest == value ? shortest : value;
    }

    private static double convertDecimal(long unscaled, int scale) {
        if (unscaled == Long.MIN_VALUE) {
            return Double.NaN;
        }
        return hasExactPower(scale)
                ? unscaled / POWERS_OF_TEN[scale]
                : BigDecimal.valueOf(unscaled, scale).doubleValue();
    }

    /** Returns 10 to the power of {@code scale}, or NaN if a double does not hold that exactly. */
    static double findExactPower(int scale) {
        return hasExactPower(scale) ? POWERS_OF_TEN[scale] : Double.NaN;
    }

    private static boolean hasExactPower(int scale) {
        return scale >= 0 && scale < POWERS_OF_TEN.length;
    }

    @Override
    public RowDecoder.ValueSource createValueSource(ResultSet result) throws SQLException {
        return new SqliteValueSource((CoreStatement) result.getStatement(), encoding);
    }

    @Override
    public void decodeNonNull(Column column, boolean isCompared, Object value, RowWriter output) {
        if (column.kind() == ValueKind.AMOUNT) {
            output.addString(SqliteAmounts.decodeAmount(value));
            return;
        }
        requireValid(column, (column.kind() == ValueKind.BYTES) == (value instanceof byte[]));
        if (value instanceof byte[] bytes) {
            output.addBytes(bytes, 0, bytes.length);
        } else if (column.kind().isLong()) {
            output.addLong(
                    value instanceof Number number
                            ? decodeNumber(column, number)
                            : decodeText(column, value.toString()));
        } else if (column.kind() == ValueKind.NUMERIC && value instanceof Number number) {
            requireValid(column, Double.isFinite(number.doubleValue()));
            BigDecimal decimal = new BigDecimal(number.toString()).stripTrailingZeros();
            Matcher declared = DECLARED_SCALE.matcher(column.sqlType());
            int scale = declared.matches() && !isCompared ? Integer.parseInt(declared.group(1)) : 0;
            output.addString(decimal.setScale(Math.max(scale, decimal.scale())).toPlainString());
        } else {
            output.addString(value.toString());
        }
    }

    private static long decodeNumber(Column column, Number number) {
        double value = number.doubleValue();
        return switch (column.kind()) {
            case INTEGER, BOOLEAN -> {
                requireValid(
                        column, !(number instanceof Double) || (value == Math.rint(value) && Math.abs(value) < 0x1p63));
                yield number.longValue();
            }
            case REAL -> {
                requireValid(column, (float) value == value || widenFloat((float) value) == value);
                yield Float.floatToIntBits((float) value);
            }
            case DOUBLE -> Double.doubleToLongBits(value);
            default -> {
                requireValid(column, column.kind() == ValueKind.DECIMAL && Double.isFinite(value));
                int scale = column.scale();
                long unscaled = Math.round(
                        hasExactPower(scale)
                                ? value * POWERS_OF_TEN[scale]
                                : BigDecimal.valueOf(value)
                                        .scaleByPowerOfTen(scale)
                                        .doubleValue());
                requireValid(column, convertDecimal(unscaled, scale) == value);
                yield unscaled;
            }
        };
    }

    private long decodeText(Column column, String value) {
        long stored = temporalText.parseValue(column.kind(), value);
        if (stored != SqliteTemporalText.NOT_PARSED) {
            return stored;
        }
        long parsed = PostgresText.parseLong(column, value);
        // Another spelling of the same value would neither sort nor match as a key like the one that is bound.
        requireValid(column, encodeLong(column, parsed).toString().equals(value));
        return parsed;
    }

    static void requireValid(Column column, boolean valid) {
        if (!valid) {
            throw new MalformedDataException(
                    "stored value of column " + column.name() + " is not a " + column.sqlType());
        }
    }
}
