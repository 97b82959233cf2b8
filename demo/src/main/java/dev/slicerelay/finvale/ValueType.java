package dev.slicerelay.finvale;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The kinds of generated column values. Each writes COPY text that needs no escaping. */
enum ValueType {
    CODE("text"),
    LABEL("text"),
    STATUS("text"),
    SENTENCE("text"),
    PERSON("text"),
    COMPANY("text"),
    PRODUCT_NAME("text"),
    STREET("text"),
    CITY("text"),
    POSTAL_CODE("text"),
    EMAIL("text"),
    PHONE("text"),
    IBAN("text"),
    UUID("uuid"),
    FLAG("boolean"),
    QUANTITY("integer"),
    MONEY("numeric(12,2)"),
    PERCENT("numeric(5,2)"),
    MEASURE("numeric(10,3)"),
    DATE("date"),
    TIMESTAMP("timestamptz");

    private static final List<String> SYLLABLES = splitWords("al an ber bo bru cas da del dor en fa fin gar ha hol i jo"
            + " ka kin la lin lo ma mer mon na nor o pa per qui ra ri ros sa sel son ta ter tor u va vik wen ya zo");
    private static final List<String> FIRST_NAMES = splitWords("Aino Amir Anna Björn Carlos Chloé Daniel Elena Emeka"
            + " Fatima Hana Hugo Ines Ivan José Kenji Lars Leila Marta Mei Noah Olga Omar Priya Sofia Tomáš Wei Zoë");
    private static final List<String> ADJECTIVES = splitWords("Galvanized Brass Stainless Compact Insulated Heavy-duty"
            + " Flexible Cordless Ceramic Threaded Oak Recycled Waterproof Adjustable Magnetic Folding Copper Nylon");
    private static final List<String> ARTICLES = splitWords("valve hinge bracket cable drill washer bearing pump hose"
            + " clamp switch panel filter gasket ladder lamp bolt sensor coupling blade socket fan tile anchor roller");
    private static final List<String> WORDS = splitWords("delivery invoice customer order before after the with for"
            + " requested confirmed damaged pallet discount seasonal wholesale retail export annual review pending"
            + " replacement warehouse call next week quarter contract credit approved late partial express standard");
    private static final List<String> STATUSES = splitWords("completed approved open pending cancelled disputed");
    private static final List<String> COMPANY_SUFFIXES = splitWords("Ltd Oy GmbH AB Trading Group Industries Supply");
    private static final List<String> STREET_SUFFIXES = splitWords("Street Road Avenue Lane Square Quay");
    private static final int[] PACK_SIZES = {1, 2, 5, 10, 3, 6, 12, 4, 20, 24, 25, 50, 48, 100, 250, 500};
    private static final Instant FIRST_INSTANT = Instant.parse("2022-01-01T00:00:00Z");
    private static final int DAY_COUNT = 1461;

    private final String sqlType;

    ValueType(String sqlType) {
        this.sqlType = sqlType;
    }

    /** Returns the column's type and constraint. Percentages are the nullable values. */
    String getDeclaration() {
        return this == PERCENT ? sqlType : sqlType + " NOT NULL";
    }

    String generateValue(RandomGenerator random) {
        return switch (this) {
            case CODE -> generateLetters(random, 3) + "-" + random.nextInt(100_000, 1_000_000);
            case LABEL -> generateName(random) + " " + chooseWord(random, WORDS);
            case STATUS -> STATUSES.get(Zipf.drawRank(random, STATUSES.size(), 1.5));
            case SENTENCE ->
                Stream.generate(() -> chooseWord(random, WORDS))
                        .limit(random.nextInt(3, 12))
                        .collect(Collectors.joining(" ", generateName(random) + " ", "."));
            case PERSON -> chooseWord(random, FIRST_NAMES) + " " + generateName(random);
            case COMPANY -> generateName(random) + " " + chooseWord(random, COMPANY_SUFFIXES);
            case PRODUCT_NAME ->
                chooseWord(random, ADJECTIVES) + " " + chooseWord(random, ARTICLES) + " " + random.nextInt(2, 900)
                        + " mm";
            case STREET ->
                random.nextInt(1, 300) + " " + generateName(random) + " " + chooseWord(random, STREET_SUFFIXES);
            case CITY -> generateName(random);
            case POSTAL_CODE -> Integer.toString(random.nextInt(10_000, 100_000));
            case EMAIL -> (generateName(random) + "@" + generateName(random) + ".example").toLowerCase(Locale.ROOT);
            case PHONE -> "+" + random.nextInt(30, 400) + " " + random.nextInt(100_000_000, 1_000_000_000);
            case IBAN -> generateLetters(random, 2) + random.nextLong(1_000_000_000_000_000L, 9_999_999_999_999_999L);
            case UUID -> new java.util.UUID(random.nextLong(), random.nextLong()).toString();
            case FLAG -> random.nextInt(3) == 0 ? "t" : "f";
            case QUANTITY -> Integer.toString(PACK_SIZES[Zipf.drawRank(random, PACK_SIZES.length, 1.2)]);
            case MONEY -> formatDecimal(50 + (long) Math.exp(random.nextGaussian(8, 1.4)), 2);
            case PERCENT -> random.nextInt(5) < 2 ? "\\N" : formatDecimal(50L * random.nextInt(1, 60), 2);
            case MEASURE -> formatDecimal(1 + (long) Math.exp(random.nextGaussian(7, 1.3)), 3);
            case DATE ->
                LocalDate.of(2022, 1, 1).plusDays(random.nextInt(DAY_COUNT)).toString();
            case TIMESTAMP ->
                FIRST_INSTANT
                        .plusNanos(1000 * random.nextLong(DAY_COUNT * 86_400_000_000L))
                        .toString();
        };
    }

    private static String generateName(RandomGenerator random) {
        StringBuilder name = new StringBuilder();
        for (int count = random.nextInt(2, 5); count > 0; count--) {
            name.append(chooseWord(random, SYLLABLES));
        }
        name.setCharAt(0, Character.toUpperCase(name.charAt(0)));
        return name.toString();
    }

    private static String generateLetters(RandomGenerator random, int count) {
        return new String(random.ints(count, 'A', 'Z' + 1).toArray(), 0, count);
    }

    private static String formatDecimal(long unscaledValue, int scale) {
        return BigDecimal.valueOf(unscaledValue, scale).toPlainString();
    }

    private static String chooseWord(RandomGenerator random, List<String> words) {
        return words.get(random.nextInt(words.size()));
    }

    private static List<String> splitWords(String text) {
        return List.of(text.split(" ", -1));
    }
}
