package dev.slicerelay.console;

import dev.slicerelay.model.ConfigurationException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An HTTP GET request.
 *
 * @param authorization the Authorization header, or empty
 * @param confidential whether the connection uses TLS or comes from the loopback interface
 */
record Request(String path, Map<String, List<String>> parameters, String authorization, boolean confidential) {
    Optional<String> findParameter(String name) {
        return parameters.getOrDefault(name, List.of()).stream().findFirst();
    }

    String getParameter(String name) {
        List<String> values = parameters.getOrDefault(name, List.of());
        if (values.size() != 1) {
            throw new ConfigurationException(
                    "expected one value of the parameter '" + name + "', found " + values.size());
        }
        return values.getFirst();
    }
}
