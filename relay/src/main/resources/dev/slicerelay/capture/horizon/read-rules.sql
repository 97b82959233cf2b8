SELECT rules, bindings FROM slicerelay.installation WHERE rules IS NOT NULL
