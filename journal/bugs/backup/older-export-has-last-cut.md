# A backup of 0.5 failed to import beside a worker of 0.6

**Found by** the operator's tester, a model.

**How it showed.** `import --exact` wrote all keys, and then failed because `ringkv-archive/last-cut` had changed.

**Cause.** Only the export of 0.6 omits that key.

**Fix.** The import omits it too.

**Cost.** None.

**Test.** `TestImportOmitsTheLastCutThatAnOlderExportHasSaved`.
