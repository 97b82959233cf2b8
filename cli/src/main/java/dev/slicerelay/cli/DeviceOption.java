package dev.slicerelay.cli;

import dev.slicerelay.admin.OfficeIds;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that narrows {@code --office} to one device. */
final class DeviceOption {
    @Option(
            names = "--device",
            paramLabel = "NAME",
            description = "With --office, only this device. Default: all of the office's devices.")
    private @Nullable String name;

    boolean isSet() {
        return name != null;
    }

    /** See {@link OfficeIds#resolveDevices}. */
    List<DeviceId> resolveDevices(Source source, List<String> officeIds) throws SQLException {
        return OfficeIds.resolveDevices(source, officeIds, name);
    }

    /** As {@link #resolveDevices(Source, List)}, for one office or for none. */
    List<DeviceId> resolveDevices(Source source, @Nullable String officeId) throws SQLException {
        return resolveDevices(source, Stream.ofNullable(officeId).toList());
    }

    static List<String> formatKeys(List<DeviceId> devices) {
        return devices.stream().map(DeviceId::formatKey).toList();
    }

    static List<String> formatNames(List<DeviceId> devices) {
        return devices.stream().map(DeviceId::toString).toList();
    }
}
