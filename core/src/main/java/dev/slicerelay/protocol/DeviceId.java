package dev.slicerelay.protocol;

import dev.slicerelay.model.ConfigurationException;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One database of an office. Each device has its own session, position and status.
 *
 * @param device the name that its token has, or empty for a token without one
 */
public record DeviceId(String officeId, String device) {
    /** The unit separator, which every encoding of a source has. */
    private static final char SEPARATOR = 0x1F;

    private static final Pattern NAME_PATTERN = Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{N}_.-]{0,63}");

    /** Returns {@code name}, or throws {@link ConfigurationException} if no device can have it. */
    public static String checkName(String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new ConfigurationException("invalid device name '" + name
                    + "': expected up to 64 letters, digits, '_', '.' and '-', starting with a letter or digit");
        }
        return name;
    }

    /** Inverts {@link #formatKey}. */
    public static DeviceId parseKey(String key) {
        int index = key.lastIndexOf(SEPARATOR);
        return index < 0 ? new DeviceId(key, "") : new DeviceId(key.substring(0, index), key.substring(index + 1));
    }

    /** Returns the length of the office id in {@code key}, without allocating. */
    public static int getOfficeIdLength(String key) {
        int index = key.lastIndexOf(SEPARATOR);
        return index < 0 ? key.length() : index;
    }

    /** Returns the value of the device with {@code key}, or else that of its office, or null. */
    public static <T> @Nullable T findValue(Map<String, T> valuesByKey, String key) {
        T value = valuesByKey.get(key);
        return value != null || key.indexOf(SEPARATOR) < 0
                ? value
                : valuesByKey.get(formatOfficeKey(parseKey(key).officeId));
    }

    /** Returns the key of the office's device without a name. */
    public static String formatOfficeKey(String officeId) {
        return new DeviceId(officeId, "").formatKey();
    }

    /** Returns the name for JSON output, which is null for a token without one. */
    public @Nullable String findName() {
        return device.isEmpty() ? null : device;
    }

    /** Returns the text under which the source stores the device's status and pause. Without a name it is the office id. */
    public String formatKey() {
        return device.isEmpty() && officeId.indexOf(SEPARATOR) < 0 ? officeId : officeId + SEPARATOR + device;
    }

    /** Returns the name that operators see, such as {@code 7} or {@code 7/till-2}. */
    @Override
    public String toString() {
        return device.isEmpty() ? officeId : officeId + "/" + device;
    }
}
