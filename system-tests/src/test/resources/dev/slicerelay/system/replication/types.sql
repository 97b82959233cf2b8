-- Every contrib extension that defines a column type, in a schema outside search_path, and one type of each user-defined kind.
CREATE SCHEMA ext;
CREATE EXTENSION citext SCHEMA ext;
CREATE EXTENSION cube SCHEMA ext;
CREATE EXTENSION earthdistance SCHEMA ext;
CREATE EXTENSION hstore SCHEMA ext;
CREATE EXTENSION intarray SCHEMA ext;
CREATE EXTENSION isn SCHEMA ext;
CREATE EXTENSION lo SCHEMA ext;
CREATE EXTENSION ltree SCHEMA ext;
CREATE EXTENSION seg SCHEMA ext;
CREATE TYPE ext.mood AS ENUM ('sad', 'ok', 'very happy');
CREATE TYPE ext.pair AS (name text, amount numeric);
CREATE TYPE ext.floatrange AS RANGE (subtype = float8);
CREATE DOMAIN category AS ext.ltree;
CREATE DOMAIN price AS money;
