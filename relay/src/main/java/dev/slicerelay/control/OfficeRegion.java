package dev.slicerelay.control;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.RecordPack;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The offices with one value in the rules' {@code region_column}.
 *
 * @param name that value as text
 * @param id the hash that the offices' {@link OfficeRow} has for it
 */
public record OfficeRegion(String name, String id) {
    private static final String DATA_EXCEPTION_CLASS = "22";

    /** Returns the region of {@code row}, or an empty string if either argument or the value is null. */
    static String findId(@Nullable OfficeRow row, @Nullable String regionColumnId) {
        Long hash = row == null || regionColumnId == null
                ? null
                : row.selectHashes(List.of(regionColumnId)).getFirst();
        return hash == null || hash == OfficeRow.hashField(null)
                ? ""
                : HexFormat.of().toHexDigits(hash);
    }

    /** Returns the region that equals {@code text} in the column's type, or throws {@link ConfigurationException} if no office is in it. */
    public static OfficeRegion resolve(Connection connection, String text) throws SQLException {
        OfficeLayout layout = Sql.queryFirstRow(
                        connection,
                        "SELECT layout FROM slicerelay.office_tracker WHERE layout IS NOT NULL",
                        row -> ControlJson.parseValue(row.getString(1), OfficeLayout.class))
                .orElse(null);
        OfficeLayout.Column column = layout == null || layout.regionColumnId() == null
                ? null
                : layout.columns().get(layout.regionColumnId());
        if (layout == null || column == null) {
            throw new ConfigurationException(
                    "the rules have no regions; write 'offices: {table: TABLE, region_column: COLUMN}' and run 'slicerelay init'");
        }
        List<OfficeRegion> regions =
                listEqualRegions(connection, layout.sqlName(), Statements.quoteIdentifier(column.name()), text);
        if (regions.isEmpty()) {
            throw new ConfigurationException("no office is in region '" + text + "': no row of table "
                    + layout.sqlName() + " has that " + column.name());
        } else if (regions.size() > 1) {
            throw new ConfigurationException("region '" + text + "' has several spellings in column " + column.name()
                    + ": "
                    + String.join(", ", regions.stream().map(OfficeRegion::name).toList())
                    + "; give its offices the same one");
        }
        return regions.getFirst();
    }

    private static List<OfficeRegion> listEqualRegions(Connection connection, String table, String column, String text)
            throws SQLException {
        List<OfficeRegion> regions = new ArrayList<>();
        try (PreparedStatement statement = connection.prepareStatement(
                "SELECT min(" + column + "::text), convert_to(ROW(" + column + ")::text, getdatabaseencoding()) FROM "
                        + table + " WHERE " + column + " = ? GROUP BY 2 ORDER BY 2")) {
            statement.setObject(1, text, Types.OTHER);
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    String field = RecordPack.splitFields(new String(rows.getBytes(2), ISO_8859_1))
                            .orElseThrow()
                            .getFirst();
                    regions.add(new OfficeRegion(
                            rows.getString(1), HexFormat.of().toHexDigits(OfficeRow.hashField(field))));
                }
            }
        } catch (SQLException e) {
            if (!String.valueOf(e.getSQLState()).startsWith(DATA_EXCEPTION_CLASS)) {
                throw e;
            }
        }
        return regions;
    }
}
