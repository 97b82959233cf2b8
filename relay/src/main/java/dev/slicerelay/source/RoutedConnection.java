package dev.slicerelay.source;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.util.Map;

/**
 * The connection of a role that has no privilege on the schema {@code slicerelay}. In place of each statement that the role may run, it
 * prepares the call of a function that has the same parameters and results. Any other statement fails for lack of privileges.
 */
public interface RoutedConnection extends Connection {
    /** {@code calls} has the call for each statement's text. */
    static RoutedConnection wrapConnection(Connection connection, Map<String, String> calls) {
        return (RoutedConnection) Proxy.newProxyInstance(
                RoutedConnection.class.getClassLoader(),
                new Class<?>[] {RoutedConnection.class},
                (_, method, arguments) -> {
                    if (method.getName().equals("prepareStatement") && arguments[0] instanceof String sql) {
                        arguments[0] = calls.getOrDefault(sql, sql);
                    }
                    try {
                        return method.invoke(connection, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getTargetException();
                    }
                });
    }
}
